// The list of findings: its refresh, and the operator's decisions.

import { fetchJson, runAction, sendRequest } from "./api.js";
import { listPendingWrites, removePendingWrite, storePendingWrite } from "./pending_writes.js";
import { sendRegionRequest } from "./region_requests.js";
import { state, updateState, watchState } from "./store.js";
import { getContentKey, refreshStatus } from "./sync.js";
import { createTask } from "./tasks.js";

const PEOPLE_INTERVAL_MS = 1000;
const VOID_INTERVAL_MS = 5000;

export const KIND_COLORS = { person: "#c2007a", void: "#5b3fd1" };
export const STATE_LABELS = {
  open: "Not reviewed",
  confirmed: "Confirmed",
  rejected: "Rejected",
  look_again: "Look again",
};

const lists = { person: [], void: [] };
/** Counts the decisions of this page. A list that was requested before one is outdated. */
let decisionCount = 0;

/** Rejected people come after the voids, as in the tablet's own list. */
function publishLists() {
  const findings = [...lists.person, ...lists.void].sort(
    (a, b) => (a.state === "rejected") - (b.state === "rejected"),
  );
  if (JSON.stringify(findings) !== JSON.stringify(state.findings)) updateState({ findings });
}

async function refreshList(kind) {
  const [count, atS] = [decisionCount, state.status.atS];
  const response = await sendRequest("findings", { query: { kind } });
  const findings = await response.json();
  if (count !== decisionCount || atS !== state.atS) return false;
  lists[kind] = findings;
  publishLists();
  const isTrue = (name) => response.headers.get(`Tilemesh-${name}`) === "true";
  const mayLackFindings = isTrue("May-Be-Partial");
  updateState({ mayLackFindings, hasSearchedFloor: isTrue("Has-Searched-Floor") });
  if (atS === null) await repeatLostDecisions(kind, mayLackFindings);
  return true;
}

/** Sends each decision again that the tablet has lost, unless another has been made meanwhile. */
async function repeatLostDecisions(kind, mayLackFindings) {
  for (const write of listPendingWrites(kind)) {
    const { id, label, state: decidedState, earlierStates } = write;
    const finding = lists[kind].find((candidate) => candidate.id === id);
    if (finding && finding.decided_s !== null && finding.decided_s >= write.decidedS) {
      if (finding.is_saved) removePendingWrite(kind, id);
      continue;
    }
    const replacedState = earlierStates.includes(finding?.state) ? finding.state : "open";
    try {
      const isSent = await sendDecision({ id, kind, label, state: replacedState }, decidedState);
      if (!isSent) removePendingWrite(kind, id);
    } catch (error) {
      if (![404, 409].includes(error.status) || (error.status === 404 && mayLackFindings)) continue;
      removePendingWrite(kind, id);
      const subject = `${label}: ${STATE_LABELS[decidedState]}`;
      updateState({ error: `The tablet has lost "${subject}", and ${error.message}. Decide again.` });
    }
  }
}

/** Voids take every floor's plan, so they are requested only while their list is open. */
export function startFindings() {
  const isRunning = () => state.status && state.isConnected;
  const loadPeople = async () => isRunning() && refreshList("person");
  let [loadedKey, loadedAtMs] = [null, 0];
  const refreshVoids = createTask(async () => {
    if (!isRunning() || (state.tool !== "findings" && !listPendingWrites("void").length)) return;
    const key = `${state.atS}/${decisionCount}/${!state.layout.is_live && getContentKey()}`;
    if (key === loadedKey && performance.now() - loadedAtMs < VOID_INTERVAL_MS) return;
    if (await refreshList("void")) [loadedKey, loadedAtMs] = [key, performance.now()];
  });
  watchState(["status"], createTask(loadPeople, PEOPLE_INTERVAL_MS));
  watchState(["status", "tool"], refreshVoids);
}

/** Replaces only the given state, and returns false if the operator keeps another's request. */
async function sendDecision({ id, kind, label, state: replacedState }, findingState) {
  const path = `findings/${encodeURIComponent(id)}`;
  const body = { state: findingState, replaced_state: replacedState };
  const options = { method: "PUT", query: { at_s: null, timeout_s: 0 }, body };
  const sendsScouts = findingState === "look_again" && state.layout.is_live;
  const decided = await (sendsScouts ? sendRegionRequest : fetchJson)(path, options);
  if (!decided) return false;
  decisionCount++;
  const earlier = listPendingWrites(kind).find((write) => write.id === id)?.earlierStates ?? [];
  const write = { id: decided.id, label, state: decided.state, decidedS: decided.decided_s };
  removePendingWrite(kind, id);
  if (!decided.is_saved) {
    storePendingWrite(kind, { ...write, earlierStates: [...earlier, replacedState] });
  }
  lists[kind] = lists[kind].map((finding) => (finding.id === id ? decided : finding));
  publishLists();
  return true;
}

export async function decideFinding(finding, findingState) {
  await runAction(`${finding.label} was not changed`, () => sendDecision(finding, findingState));
  refreshStatus();
}

/** Returns those that the map shows: people always, and voids while they are listed or decided. */
export function listShownFindings() {
  const isListOpen = state.tool === "findings";
  return state.findings.filter(
    (finding) =>
      finding.id === state.selectedFinding?.id ||
      (finding.state !== "rejected" && (finding.kind === "person" || isListOpen)),
  );
}
