// Polls status.json and shows it.

import { createElement, fetchJson, formatInteger, getElement, setText } from "./dom.js";
import { updateLookup } from "./lookup.js";

const POLL_INTERVAL_MS = 500;
const STATUS_TIMEOUT_MS = 2_000;
const AVERAGED_SAMPLE_COUNT = 10;
const CHART_SAMPLE_COUNT = 120;
const CHART_HEIGHT = 40;
const TOWER_HEIGHT = 32;
const SLOTS_PER_WINDOW = 4;
const MAX_LISTED_LEADERS = 6;
const MAX_MESH_VALIDATORS = 64;
const MAX_LISTED_VETOES = 5;
const MAX_LISTED_PEERS = 8;
const STATE_CLASSES = { ready: "good", halted: "bad", inconsistent: "bad", unreachable: "bad" };
const AUDITOR_CLASSES = { agreeing: "good", serial: "warning", mismatch: "bad", wrong_answer: "bad" };
const PROVEN_CONDITIONS = ["equivocating", "dissenting"];
const FAULTY_PEER_STATES = ["vetoing", "unreachable", ...PROVEN_CONDITIONS];
const STAGE_LABELS = {
  until_ack: "Acked",
  until_executed: "Executed twice",
  until_vote: "Voted",
  until_confirmed: "Confirmed",
};

// Each sample is a status with its arrival time, oldest first.
let samples = [];
let role = "validator";

// Returns the `index` and the `state` of each validator that has stake, and whether it `isUnreachable`.
function listValidators({ connections, vetoingPeers, node }) {
  return connections.flatMap((isConnected, index) => {
    if (isConnected === null) return [];
    if (index === node.validator) return { index, state: "own" };
    // In a larger network, most validators are not neighbors.
    const conditions = node.findings.filter(({ validator }) => validator === index).map(({ condition }) => condition);
    const isUnreachable = !isConnected && (connections.length <= MAX_MESH_VALIDATORS || conditions.includes("down"));
    const connection = isConnected ? "connected" : isUnreachable ? "unreachable" : "remote";
    const proven = conditions.find((condition) => PROVEN_CONDITIONS.includes(condition));
    return { index, isUnreachable, state: vetoingPeers.includes(index) ? "vetoing" : (proven ?? connection) };
  });
}

// Returns a sentence that names the `validators` in `state`, or "" if there are none.
function describePeers(validators, state) {
  const hasState = (validator) => (state === "unreachable" ? validator.isUnreachable : validator.state === state);
  const indexes = validators.filter(hasState).map(({ index }) => `${index}`);
  if (indexes.length > MAX_LISTED_PEERS) return `${formatInteger(indexes.length)} validators are ${state}.`;
  if (indexes.length > 1) return `Validators ${new Intl.ListFormat("en-GB").format(indexes)} are ${state}.`;
  return indexes.length ? `Validator ${indexes[0]} is ${state}.` : "";
}

function listStallSteps(validators) {
  const [vetoing, unreachable] = ["vetoing", "unreachable"].map((state) => describePeers(validators, state));
  const steps = [
    vetoing && `${vetoing} A validator that keeps vetoing has halted. Its own status page has the reason; follow “A halt” in docs/operations.md there. `,
    unreachable && `${unreachable} Start each validator that has stopped, and check the network path to it. `,
  ].filter(Boolean);
  if (!steps.length) return ["No peer is known to be unreachable or vetoing. Check this validator's disk and clock, and the other validators' status pages."];
  return [...steps, "A confirmation needs over 2/3 of the stake."];
}

// Returns what an operator does next, as text and commands.
function listNextSteps({ condition, confirmedSlot, incidentFile }, validators) {
  if (role !== "validator") return [];
  if (condition.state === "stalled") return listStallSteps(validators);
  if (condition.state !== "halted") return [];
  const createCode = (text) => createElement("code", {}, text);
  const lastSlot = `Its data ends at slot ${formatInteger(confirmedSlot ?? 0)}, and the network may have confirmed later ones. `;
  const command = incidentFile ? ["Run ", createCode(`mesa incident ${incidentFile}`), ". "] : [];
  return [lastSlot, ...command, "Do not delete the data directory. Follow “A halt” in docs/operations.md."];
}

function showCondition(status, validators) {
  const { state, reason } = status.condition;
  const hasRestarted = !status.hasWrongAnswerSinceStart;
  const incidentText =
    `The auditor has caught wrong answers of this validator, and ${status.wrongAnswerCount} of its incident files remain. ` +
    (hasRestarted ? "It has restarted since, so" : "Restart it, and then") +
    " move incidents/served-answer-*.json out of its data directory.";
  const incidentNotice = Object.assign(getElement("incident-notice"), { hidden: !status.wrongAnswerCount });
  incidentNotice.className = hasRestarted ? "warning" : "bad";
  if (status.wrongAnswerCount && incidentNotice.textContent !== incidentText) incidentNotice.textContent = incidentText;
  const [label, className] = [state.replace("_", " "), STATE_CLASSES[state] ?? "warning"];
  document.title = `Mesa ${getElement("validator").textContent || "validator"}: ${label}`;
  Object.assign(getElement("state"), { textContent: label, className: `badge ${className}` });
  const peerFaults = FAULTY_PEER_STATES.map((peerState) => describePeers(validators, peerState)).filter(Boolean);
  Object.assign(getElement("peer-faults"), { textContent: peerFaults.join(" "), hidden: !peerFaults.length });
  const notice = Object.assign(getElement("notice"), { hidden: state === "ready", className });
  const steps = listNextSteps(status, validators);
  const content = createElement("div", {}, `This ${role} is ${label}: ${reason}`);
  if (steps.length) content.append(createElement("p", {}, ...steps));
  // Screen readers announce an alert each time that its content is set.
  if (notice.textContent !== content.textContent) notice.replaceChildren(content);
  document.querySelector("main").classList.toggle("stale", state === "unreachable");
}

function showProgress(earlier, latest) {
  const { node, guard, confirmedSlot, finalizedSlot } = latest;
  setText("validator", `validator ${node.validator}`);
  setText("chain", `Chain ${latest.chainName} · ${latest.chainId.slice(0, 16)}`);
  // Consensus publishes its slot less often than the store advances.
  const currentSlot = Math.max(node.currentSlot, confirmedSlot);
  const [, leader] = latest.leaders.find(([windowIndex]) => windowIndex === Math.floor(currentSlot / SLOTS_PER_WINDOW)) ?? [];
  setText("current-slot", formatInteger(currentSlot));
  setText("current-detail", leader === undefined ? "" : `led by validator ${leader}`);
  setText("confirmed-slot", formatInteger(confirmedSlot));
  setText("confirmed-detail", `executed up to ${formatInteger(node.executedSlot)}`);
  setText("finalized-slot", formatInteger(finalizedSlot));
  setText("finalized-detail", `${formatInteger(confirmedSlot - finalizedSlot)} slots behind confirmed`);
  const transactionCount = node.executedTransactionCount - earlier.node.executedTransactionCount;
  const seconds = (latest.timeMs - earlier.timeMs) / 1000;
  setText("throughput", seconds > 0 ? formatInteger(transactionCount / seconds) : "–");
  setText("mempool", `${formatInteger(node.pendingTransactionCount)} pending here`);
  Object.assign(getElement("auditor"), { textContent: node.auditor.replace("_", " "), className: AUDITOR_CLASSES[node.auditor] });
  setText("auditor-detail", `${formatInteger(guard.block_count)} blocks agreed, ${formatInteger(guard.veto_count)} vetoed`);
  setText("process", `Version ${node.version} · ${formatInteger(node.residentMemoryBytes / 2 ** 20)} MiB resident`);
}

// Returns null if no block passed the stage between the two samples.
function computeMeanMs(earlier, latest, stage) {
  const [first, last] = [earlier.stages[stage], latest.stages[stage]];
  return last.count > first.count ? (last.microseconds - first.microseconds) / 1000 / (last.count - first.count) : null;
}

function showLatency(earlier, latest) {
  const means = Object.entries(STAGE_LABELS).map(([stage, label]) => [label, computeMeanMs(earlier, latest, stage)]);
  const longestMs = Math.max(1, ...means.map(([, meanMs]) => meanMs));
  const rows = means.flatMap(([label, meanMs]) => [
    createElement("span", {}, label),
    createElement("div", { style: `width: ${(100 * meanMs) / longestMs}%` }),
    createElement("b", {}, meanMs === null ? "–" : `${meanMs.toFixed(1)} ms`),
  ]);
  getElement("latency").replaceChildren(...rows);

  const series = samples.slice(1).map((sample, index) => computeMeanMs(samples[index], sample, "until_confirmed"));
  const peakMs = Math.max(0, ...series);
  const points = series.flatMap((meanMs, index) =>
    meanMs ? [`${CHART_SAMPLE_COUNT - series.length + index + 1},${CHART_HEIGHT * (1 - (0.95 * meanMs) / peakMs)}`] : [],
  );
  getElement("latency-line").setAttribute("points", points.join(" "));
  setText("latency-peak", peakMs ? `(peak ${peakMs.toFixed(1)} ms)` : "");
}

function showTower(tower) {
  const describeVote = ({ slot, confirmationCount }) =>
    `slot ${formatInteger(slot)}, locked for ${formatInteger(2 ** confirmationCount)} slots`;
  const bars = tower.map((vote) =>
    createElement("div", { style: `height: ${(100 * vote.confirmationCount) / TOWER_HEIGHT}%`, title: describeVote(vote) }),
  );
  getElement("tower").replaceChildren(...bars);
  setText("tower-root", tower.length ? describeVote(tower[0]) : "No votes yet");
  setText("tower-top", tower.length > 1 ? describeVote(tower.at(-1)) : "");
}

function showValidators({ leaders, node }, validators) {
  const windows = leaders.slice(0, MAX_LISTED_LEADERS).map(([windowIndex, leader]) => {
    const firstSlot = createElement("small", {}, `slot ${formatInteger(windowIndex * SLOTS_PER_WINDOW)}`);
    return createElement("li", { className: leader === node.validator ? "own" : "" }, `validator ${leader}`, firstSlot);
  });
  getElement("leaders").replaceChildren(...windows);
  const peers = validators.map(({ index, state }) => {
    const label = FAULTY_PEER_STATES.includes(state) ? [createElement("small", {}, state)] : [];
    return createElement("li", { className: state, title: state }, `${index}`, ...label);
  });
  getElement("peers").replaceChildren(...peers);
  setText("peer-count", `Connected to ${node.network.connectedPeerCount} of ${peers.length - 1} peers`);
  setText("findings", node.findings.map(({ validator, condition }) => `Validator ${validator} is ${condition}.`).join(" "));
  const vetoes = node.vetoes.slice(-MAX_LISTED_VETOES).map((veto) => `validator ${veto.validator} at slot ${veto.slot}`);
  setText("vetoes", vetoes.length ? `Latest vetoes: ${vetoes.join(", ")}` : "No vetoes");
}

// A gateway or an archive takes no part in consensus, so its page has only the lookups.
function showFollower(status) {
  role = status.role;
  for (const element of document.querySelectorAll("main > section:not(.wide), #evidence-link")) element.remove();
  setText("validator", role);
  setText("chain", `Chain ${status.chainName} · ${status.chainId.slice(0, 16)}`);
  showCondition(status, []);
  updateLookup(status);
}

async function pollStatus() {
  try {
    const latest = { ...(await fetchJson("status.json", STATUS_TIMEOUT_MS)), timeMs: performance.now() };
    if (latest.role) return showFollower(latest);
    const hasRestarted = latest.guard.block_count < samples.at(-1)?.guard.block_count;
    samples = [...(hasRestarted ? [] : samples.slice(-CHART_SAMPLE_COUNT)), latest];
    const earlier = samples.at(-1 - AVERAGED_SAMPLE_COUNT) ?? samples[0];
    const validators = listValidators(latest);
    showProgress(earlier, latest);
    showCondition(latest, validators);
    updateLookup(latest);
    showLatency(earlier, latest);
    showTower(latest.node.tower);
    showValidators(latest, validators);
    Object.assign(getElement("disk-warning"), { hidden: !latest.diskWarning, textContent: `Disk space is low: ${latest.diskWarning}` });
  } catch (error) {
    samples = [];
    showCondition({ condition: { state: "unreachable", reason: error.message } }, []);
  } finally {
    setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
}

pollStatus();
