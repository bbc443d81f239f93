#!/usr/bin/env bash
# A weekly retrain that needs nobody to watch it. docs/weekly.md walks through it.
#
# `retrain` is the part to put in your scheduler. The rest makes up three weeks of listings and
# starts a cluster and a server, in the folder that you name. It needs rotamax, jq and curl.
set -euo pipefail

# retrain WEEK [LABEL_MAP]: WEEK is an s3:// address, or a folder that the nodes share. It reads the table
# WEEK/train, WEEK/test.csv and WEEK/unlabelled.csv, and writes WEEK/answers-JOB. Between weeks it keeps
# listings.rmx, previous.rmx, served.log and renames/ in the working folder.
# Every step ends with `|| return`, because bash ignores `set -e` in a call such as `retrain WEEK || alert`.
retrain() {
    local week=$1 maps=() number own=0 is_late=0 known map submitted job fingerprint report threshold
    local in_use="" parent="" order
    [[ $week == s3://* ]] || week=$(realpath "$week") || return

    # Keep each week's label map, whatever becomes of its model. renames/N.csv is that of the week
    # on line N of renames/weeks, and renames/N.served has the checksum, the job and the fingerprint of
    # each model of it that has been served.
    mkdir -p renames && touch renames/weeks served.log || return
    grep -qFx -- "$week" renames/weeks || echo "$week" >>renames/weeks || return
    # renames/order has the weeks in the order of their first calls. But if that has always been the order
    # of their names, a new name that falls between two of them is of a week that was missed.
    [ -e renames/order ] || cp renames/weeks renames/order || return
    if ! grep -qFx -- "$week" renames/order; then
        order=$(sort -V renames/order - <<<"$week") || return
        if [[ $order == "$week"$'\n'* ]] || ! sort -VC renames/order; then
            order=$(cat renames/order - <<<"$week") || return
        fi
        echo "$order" >renames/order.new && mv renames/order.new renames/order || return
    fi
    while IFS= read -r known; do
        number=$(grep -nFx -- "$known" renames/weeks | cut -d : -f 1) || return
        map=renames/$number.csv
        if [[ -e renames/$number.served ]] && ((own)); then is_late=1; fi
        if [[ $known == "$week" ]]; then own=$number; fi
        if [[ $known == "$week" && ${2:-} ]]; then
            rm -f renames/new || return
            if [[ $2 == s3://* ]]; then ln -s "$2" renames/new; else cp -- "$2" renames/new; fi || return
            mv -f renames/new "$map" || return
        fi
        if [[ -e $map || -L $map ]]; then
            maps+=(--earlier-label-map "$(readlink "$map" || echo "$map")")
        fi
    done <renames/order
    if [[ ${2:-} && $(tail -n 1 renames/order) == "$week" ]]; then
        maps[-2]=--label-map
    fi
    echo "label maps: ${maps[*]:-none}" >&2
    if ((is_late)); then
        echo "error: a later week than $week has been served, by renames/order, so only its label map is kept" >&2
        return 5
    fi

    # For a warm start, `parent` is the job of the model in use or, in a repeat, of the one that the week replaced.
    if [ -e listings.rmx ]; then in_use=$(cksum <listings.rmx) || return; fi
    if ! grep -qs "^$in_use " "renames/$own.served"; then
        { grep -hs "^$in_use " renames/*.served || true; } | tail -n 1 >"renames/$own.parent" || return
    fi
    if read -r _ _ job fingerprint <"renames/$own.parent"; then
        # The job may have expired, and on a new cluster its number may be another's.
        report=$(rotamax jobs --json) || return
        parent=$(jq --arg it "$fingerprint" ".jobs[] | select(.job == $job and .fingerprint == \$it).job" <<<"$report") || return
    fi
    echo "the job to replace: ${parent:-none}" >&2

    # 1. Train. The nodes read the table themselves.
    submitted=$(rotamax submit "$week/train" --shared --name listings --wait --json "${maps[@]}" \
        --label-column category --text-column title --category-column brand --number-column price) || return
    job=$(jq --exit-status .job <<<"$submitted") || return
    fingerprint=$(jq --exit-status --raw-output .fingerprint <<<"$submitted") || return

    # 2. Stop with status 5 if the new model was rolled back, or is worse than the one in use.
    rotamax compact "$job" --out "candidate-$job.rmx" || return
    if [ -e listings.rmx ] && grep -qFx "$fingerprint" served.log; then
        report=$(rotamax compare listings.rmx "candidate-$job.rmx" --json) || return
        if [ "$(jq .identical <<<"$report")" != true ]; then
            echo "error: model $fingerprint was taken out of use; remove it from served.log to serve it again" >&2
            return 5
        fi
    fi
    if [ -e listings.rmx ]; then
        rotamax compare listings.rmx "candidate-$job.rmx" "$week/test.csv" "${maps[@]}" \
            --html "$week/report.html" --fail-if-worse || return
    fi

    # 3. Have the nodes label the listings, but only where nine answers in ten are right.
    report=$(rotamax evaluate "$job" "$week/test.csv" --json) || return
    threshold=$(jq --exit-status '.coverage[] | select(.precision == 0.9).threshold' <<<"$report") || return
    rotamax predict "$job" "$week/unlabelled.csv" --shared --id-column sku --out "$week/answers-$job" \
        --min-probability "$threshold" --label-separator ' > ' || return

    # 4. Replace the file that the server watches. `mv previous.rmx listings.rmx` is the way back.
    if [ -e listings.rmx ] && ! cmp --silent listings.rmx "candidate-$job.rmx"; then
        ln --force listings.rmx previous.rmx || return
    fi
    echo "$(cksum <"candidate-$job.rmx") $job $fingerprint" >>"renames/$own.served" || return
    mv "candidate-$job.rmx" listings.rmx && echo "$fingerprint" >>served.log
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
first=$(rotamax status listings --json | jq .fingerprint)
exec 3< <(exec rotamax serve listings.rmx --listen 127.0.0.1:0 --json)
server=$!
trap 'kill $server; rotamax cluster down' EXIT
url=$(head -n 1 <&3 | jq --raw-output .url)
await_model() { timeout 60 sh -c "until curl -fsS $url/model | grep -q $1; do sleep 0.2; done"; }

# There are more listings now, so the model is better, and the server takes it up.
make_up week-2 50000
retrain week-2
expected=$(rotamax status listings --json | jq .fingerprint)
await_model "$expected"

# This week's export lost most of its rows. The gate stops it, and week 2's model stays.
make_up week-3 50000
sed -i '10000,$d' week-3/train/*.csv
status=0
retrain week-3 || status=$?
[ "$status" = 5 ]
curl -fsS "$url/predict" -o served.json -d '{"rows": [{"title": "Bamboo Mug", "price": 12}], "min_probability": 0.5}'
jq --exit-status ".fingerprint == $expected" served.json

# Go back to week 1's model.
mv previous.rmx listings.rmx
await_model "$first"
