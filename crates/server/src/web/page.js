// Draws overview.json every two seconds. Names come from users, so they are only ever set as text.

const REFRESH_MS = 2000;
const MOST_DOTS = 60;
const ORDER = ["stalled", "training", "loading", "queued"];
/** The fields of a job that the list can be filtered by. The choices are kept in the page's address. */
const FILTERS = ["user", "state"];
/** An error or a warning that is longer than this is folded. */
const FOLDED_CHARACTERS = 140;

/** The latest overview, and the messages that the reader has unfolded. */
let overview = null;
const unfolded = new Set();

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const span = (kind, text) => html("span", { class: kind }, text);
const row = (...children) => html("div", { class: "row" }, ...children);
const panel = (title, ...children) => html("div", { class: "panel" }, html("h3", {}, title), ...children);

/** Leaves the element alone if nothing has changed, so that a selection or an open menu survives. */
function show(id, children) {
  const [element, fresh] = [document.getElementById(id), html("div", {}, children)];
  if (fresh.innerHTML !== element.innerHTML) element.replaceChildren(...fresh.childNodes);
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const value = bytes / 1024 ** power;
  return `${value.toFixed(power && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** A time in seconds since 1970, in the reader's time zone. */
function time(seconds, format) {
  if (seconds === null) return "";
  const date = new Date(1000 * seconds);
  const text = date.toLocaleString("en-GB", format);
  return html("time", { datetime: date.toISOString(), title: date.toString() }, text);
}

/** The time from a job's submission to its end, or to now if it has not ended. */
function duration({ submitted_at, ended_at }) {
  if (submitted_at === null) return "";
  const seconds = Math.max(0, Math.floor((ended_at ?? Date.now() / 1000) - submitted_at));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Draws a bar. Each part is a CSS class and its share of the bar's width. */
function bar(...parts) {
  const pieces = parts.map(([kind, share]) => {
    const piece = span(kind, "");
    piece.style.width = `${100 * share}%`;
    return piece;
  });
  return html("div", { class: "bar" }, pieces);
}

function summary({ cluster, jobs }) {
  const count = (...states) => jobs.filter((job) => states.includes(job.state)).length;
  const up = cluster.nodes.filter((node) => node.up);
  const stragglers = up.filter((node) => node.straggler).length;
  return [
    ["Nodes up", `${up.length} of ${cluster.nodes.length}`, up.length < cluster.nodes.length && "warning"],
    ["Stragglers", stragglers, stragglers && "warning"],
    ["Jobs running", count("training", "loading")],
    ["Jobs queued", count("queued")],
    ["Jobs stalled", count("stalled"), count("stalled") && "warning"],
    ["Copies to repair", cluster.copies_to_repair ?? "?", cluster.copies_to_repair && "warning"],
    ["Objects unavailable", cluster.objects_unavailable ?? "?", cluster.objects_unavailable && "failed"],
  ].map(([title, value, kind]) =>
    html("div", { class: "panel" }, span("quiet", title), html("strong", { class: kind || "" }, value)),
  );
}

const percent = (share) => `${(100 * share).toFixed(2)}%`;

function validationCell(validation) {
  if (!validation) return "";
  if (validation.done) return percent(validation.done.top1);
  return validation.failed ? span("failed", "failed") : span("quiet", "pending");
}

function validationFigures({ done, failed }) {
  if (failed) return [span("failed", failed.message)];
  if (!done) return [span("quiet", "The held-out rows are scored when the job is done.")];
  return [
    ["Top-1", percent(done.top1)],
    ["Top-5", percent(done.top5)],
    ["Macro recall", percent(done.macro_recall)],
    ["Log-loss", done.log_loss?.toFixed(4) ?? "none"],
    ["Rows", done.rows.toLocaleString("en")],
  ].map(([title, value]) => row(span("quiet", title), value));
}

function jobRow(job, selected) {
  const laps = job.state === "training" ? job.laps_done / Math.max(job.class_blocks, 1) : 0;
  const cells = [
    html("a", { class: "name", href: `#${job.job}`, title: job.name ?? "" }, `${job.job} ${job.name ?? ""}`),
    html("span", { class: "user", title: job.user }, job.user),
    span(job.state, job.state),
    time(job.submitted_at, { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" }),
    duration(job),
    [
      `${job.committed_epoch} of ${job.planned_epochs}`,
      bar([job.state, (job.committed_epoch + laps) / Math.max(job.planned_epochs, 1)]),
    ],
    job.epochs.at(-1)?.loss.toFixed(4) ?? "",
    validationCell(job.validation),
    html("code", { title: job.fingerprint ?? "" }, job.fingerprint?.slice(0, 12) ?? ""),
    span(job.error ? "note failed" : "note quiet", job.error?.message ?? job.waiting_for ?? ""),
  ];
  return html("tr", { class: job === selected ? "selected" : "" }, cells.map((cell) => html("td", {}, cell)));
}

function jobTable(jobs, selected) {
  if (!overview.jobs.length) return span("quiet", "There are no jobs yet. Start one with: rotamax submit DATA");
  if (!jobs.length) return span("quiet", "No job matches these filters.");
  const titles = ["Job", "User", "State", "Submitted", "Took", "Epochs", "Loss", "Top-1", "Fingerprint", "Note"];
  const head = html("tr", {}, titles.map((title) => html("th", {}, title)));
  return html("table", {}, head, jobs.map((job) => jobRow(job, selected)));
}

/** The value that a field must have for a job to be listed, or "" for any. */
const wanted = (field) => new URLSearchParams(location.search).get(field) ?? "";

function filterOptions(field) {
  const values = new Set(["", wanted(field), ...overview.jobs.map((job) => job[field])]);
  const option = (value) => html("option", value === wanted(field) ? { value, selected: "" } : { value }, value || "all");
  return [...values].sort().map(option);
}

/** Puts running jobs first, then queued jobs from the oldest, and then the rest from the newest. */
function inOrder(jobs) {
  const active = ORDER.flatMap((state) => jobs.filter((job) => job.state === state));
  return [...active, ...jobs.filter((job) => !ORDER.includes(job.state)).sort((a, b) => b.job - a.job)];
}

function lossCurve({ epochs }) {
  if (!epochs.length) return span("quiet", "No epoch is saved yet.");
  const [left, right, top, bottom] = [44, 350, 10, 140];
  const losses = epochs.map((epoch) => epoch.loss);
  const [low, high] = [Math.min(...losses), Math.max(...losses)];
  const [first, last] = [epochs[0].epoch, epochs.at(-1).epoch];
  const x = (epoch) => left + ((right - left) * (epoch - first)) / Math.max(last - first, 1);
  const y = (loss) => bottom - ((bottom - top) * (loss - low)) / (high - low || 1);
  const levels = [...new Set([low, (low + high) / 2, high])].flatMap((loss) => [
    svg("line", { x1: left, x2: right, y1: y(loss), y2: y(loss) }),
    svg("text", { x: left - 6, y: y(loss) + 4, "text-anchor": "end" }, loss.toPrecision(3)),
  ]);
  const dots = (epochs.length <= MOST_DOTS ? epochs : epochs.slice(-1)).map(({ epoch, loss }) =>
    svg("circle", { cx: x(epoch), cy: y(loss), r: 2.5 }, svg("title", {}, `epoch ${epoch}: ${loss}`)),
  );
  return svg(
    "svg",
    { viewBox: "0 0 360 160", role: "img", "aria-label": "Running loss by epoch" },
    levels,
    svg("polyline", { points: epochs.map(({ epoch, loss }) => `${x(epoch)},${y(loss)}`).join(" ") }),
    dots,
    svg("text", { x: left, y: 157 }, `epoch ${first}`),
    svg("text", { x: right, y: 157, "text-anchor": "end" }, last > first ? last : ""),
  );
}

function epochTime({ epochs }) {
  if (!epochs.length) return [span("quiet", "No epoch is saved yet.")];
  const { time, seconds } = epochs.at(-1);
  const parts = [
    ["training", "Arithmetic", time.arithmetic_seconds],
    ["warning", "Waiting for class blocks", time.waiting_seconds],
    ["quiet", "After the last lap began", time.tail_seconds],
    ["done", "Commit", time.commit_seconds],
  ];
  return [
    bar(...parts.map(([kind, , part]) => [kind, part / seconds])),
    ...parts.map(([kind, title, part]) => row(html("span", {}, span(kind, "■ "), title), `${part.toFixed(2)} s`)),
    row(html("b", {}, "Total"), html("b", {}, `${seconds.toFixed(2)} s`)),
    row(span("quiet", "Sent over the busiest link"), span("quiet", size(time.bytes_per_link))),
  ];
}

const condition = (node) => (!node?.up ? "down" : (node.drain ?? (node.straggler ? "straggler" : "")));

function slices(job, nodes) {
  if (!job.slices.length) return [span("quiet", "No node holds its data now.")];
  const named = new Map(nodes.map((node) => [node.spec.peer.name, node]));
  const replica = (name) => {
    const kind = condition(named.get(name));
    return html("span", { class: `member ${kind}` }, kind ? `${name} · ${kind}` : name);
  };
  return [
    span("quiet", `${job.laps_in_flight} laps are under way`),
    ...job.slices.map(({ example_blocks: { start, end }, replicas }) =>
      html("div", { class: "slice" }, row(span("quiet", `Example blocks ${start} to ${end - 1}`)), replicas.map(replica)),
    ),
  ];
}

/** A long message shows only its first line until it is clicked. */
function message(kind, text) {
  if (text.length <= FOLDED_CHARACTERS) return html("p", { class: `message ${kind}` }, text);
  const folded = html("details", { class: `message ${kind}` }, html("summary", {}, text));
  folded.open = unfolded.has(text);
  folded.ontoggle = () => (folded.open ? unfolded.add(text) : unfolded.delete(text));
  return folded;
}

function detail(job, nodes) {
  if (!job) return [];
  const { shape } = job;
  const count = (what) => `${shape[what].toLocaleString("en")} ${what}`;
  const sizes = shape ? ["rows", "features", "classes"].map(count).join(", ") : "";
  const when = (event, at) => (at === null ? [] : [event, time(at, { dateStyle: "medium", timeStyle: "medium" })]);
  return [
    html("h2", {}, `Job ${job.job} ${job.name ?? ""} `, span("quiet", sizes)),
    html("p", { class: "message quiet" }, when("Submitted ", job.submitted_at), when(", ended ", job.ended_at)),
    job.error ? message("failed", job.error.message) : null,
    job.waiting_for ? message("quiet", job.waiting_for) : null,
    ...job.warnings.map((warning) => message("warning", warning)),
    ...(job.bad_rows > 0
      ? [message("warning", `Bad rows skipped: ${job.bad_rows}. "rotamax status ${job.job}" lists them.`)]
      : []),
    html(
      "div",
      { class: "columns" },
      panel("Running loss", lossCurve(job)),
      job.validation ? panel("Validation", ...validationFigures(job.validation)) : null,
      panel("The last epoch's time", ...epochTime(job)),
      panel("Slices", ...slices(job, nodes)),
    ),
  ];
}

function nodeCard(node, leader) {
  const { spec, metrics, job } = node;
  const kind = condition(node);
  const [now, peak] = [metrics.memory_bytes, metrics.peak_memory_bytes];
  const title = `${spec.peer.address} on ${spec.host}; peak memory ${size(peak)}`;
  const role = spec.peer.name === leader ? span("quiet", " leader") : null;
  return html(
    "div",
    { class: `panel node ${kind}`, title },
    row(html("span", {}, html("b", {}, spec.peer.name), role), kind || (job ? `job ${job}` : "idle")),
    bar(["used", now / spec.memory_bytes], ["peak", (peak - now) / spec.memory_bytes]),
    row(span("quiet", "Memory"), span("quiet", `${size(now)} of ${size(spec.memory_bytes)}`)),
    row(span("quiet", "Disk"), span("quiet", `${size(node.stored_bytes)} of ${size(spec.disk_bytes)}`)),
  );
}

function draw() {
  if (!overview) return;
  const { leader, term, nodes } = overview.cluster;
  const passes = (job) => FILTERS.every((field) => ["", job[field]].includes(wanted(field)));
  const jobs = inOrder(overview.jobs.filter(passes));
  const selected = jobs.find((job) => `#${job.job}` === location.hash) ?? jobs[0];
  nodes.sort((a, b) => a.spec.peer.name.localeCompare(b.spec.peer.name, "en", { numeric: true }));
  show("leader", [`The leader is ${leader}, in term ${term}.`]);
  show("summary", summary(overview));
  for (const field of FILTERS) show(field, filterOptions(field));
  show("shown", [jobs.length < overview.jobs.length ? `${jobs.length} of ${overview.jobs.length}` : ""]);
  show("jobs", [jobTable(jobs, selected)]);
  show("detail", detail(selected, nodes));
  show("nodes", nodes.map((node) => nodeCard(node, leader)));
}

async function refresh() {
  const trouble = document.getElementById("trouble");
  try {
    const response = await fetch("overview.json");
    if (!response.ok) throw new Error(await response.text());
    overview = await response.json();
    draw();
    trouble.hidden = true;
  } catch (error) {
    trouble.textContent = `This page is out of date: ${error.message}`;
    trouble.hidden = false;
  }
  document.querySelector("main").classList.toggle("stale", !trouble.hidden);
}

document.getElementById("filters").onchange = ({ target }) => {
  const address = new URL(location);
  address.searchParams.set(target.id, target.value);
  history.replaceState(null, "", address);
  draw();
};
addEventListener("hashchange", draw);
for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
