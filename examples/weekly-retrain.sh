#!/usr/bin/env bash
# A weekly retrain that needs nobody to watch it. docs/weekly.md walks through it.
#
# `retrain` is the part to put in your scheduler. The rest makes up three weeks of listings and
# starts a cluster and a server, in the folder that you name. It needs rotamax, jq and curl.
set -euo pipefail

# retrain WEEK: reads WEEK/train, WEEK/test.csv and WEEK/unlabelled.csv, and writes WEEK/answers.parquet.
# Every step ends with `|| return`, because bash ignores `set -e` in a call such as `retrain WEEK || alert`.
retrain() {
    local week=$1 sums submitted job report threshold

    # 1. Train. By its key, a run that was interrupted finds its job again, and a repaired export does not.
    sums=$(set -o pipefail; find -L "$week/train" -type f -exec cksum {} + | sort | sha256sum) || return
    submitted=$(rotamax submit "$week/train" --name listings --key "$sums" --wait --json \
        --label-column category --text-column title --category-column brand --number-column price) || return
    job=$(jq --exit-status .job <<<"$submitted") || return

    # 2. Stop with status 5 if the new model is worse than the one in use.
    rotamax compact "$job" --out "candidate-$job.rmx" || return
    if [ -e listings.rmx ]; then
        rotamax compare listings.rmx "candidate-$job.rmx" "$week/test.csv" \
            --html "$week/report.html" --fail-if-worse || return
    fi

    # 3. Replace the file that the server watches. It switches without failing a request.
    mv "candidate-$job.rmx" listings.rmx || return

    # 4. Label the new listings, but only where nine answers in ten are right.
    report=$(rotamax evaluate listings.rmx "$week/test.csv" --json) || return
    threshold=$(jq --exit-status '.coverage[] | select(.precision == 0.9).threshold' <<<"$report") || return
    rotamax predict listings.rmx "$week/unlabelled.csv" --id-column sku --out "$week/answers.parquet" \
        --min-probability "$threshold" --label-separator ' > '
}

make_up() { # make_up WEEK ROWS
    rotamax synth --listings --rows "$2" --classes 300 --parts 1 --out "$1"
    cut -d, -f1-4 "$1/test.csv" >"$1/unlabelled.csv"
}

mkdir "${1:?give the name of a new folder to work in}" && cd "$1"
export ROTAMAX_CLUSTER=$PWD/cluster
trap 'rotamax cluster down' EXIT
rotamax cluster up --nodes 3 --memory 256MiB

make_up week-1 10000
retrain week-1
exec 3< <(exec rotamax serve listings.rmx --listen 127.0.0.1:0 --json)
server=$!
trap 'kill $server; rotamax cluster down' EXIT
url=$(head -n 1 <&3 | jq --raw-output .url)

# There are more listings now, so the model is better, and the server takes it up.
make_up week-2 50000
retrain week-2
expected=$(rotamax status listings --json | jq .fingerprint)
timeout 60 sh -c "until curl -fsS $url/model | grep -q $expected; do sleep 0.2; done"

# This week's export lost most of its rows. The gate stops it, and week 2's model stays.
make_up week-3 50000
sed -i '10000,$d' week-3/train/*.csv
status=0
retrain week-3 || status=$?
[ "$status" = 5 ]
curl -fsS "$url/predict" -o served.json -d '{"rows": [{"title": "Bamboo Mug", "price": 12}], "min_probability": 0.5}'
jq --exit-status ".fingerprint == $expected" served.json
