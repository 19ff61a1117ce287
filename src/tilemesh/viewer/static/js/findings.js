// The list of findings: its refresh, and the operator's decisions.

import { fetchJson, runAction, sendRequest } from "./api.js";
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
  return true;
}

/** Voids take every floor's plan, so they are requested only while their list is open. */
export function startFindings() {
  const isRunning = () => state.status && state.isConnected;
  const loadPeople = async () => isRunning() && refreshList("person");
  let [loadedKey, loadedAtMs] = [null, 0];
  const refreshVoids = createTask(async () => {
    if (!isRunning() || state.tool !== "findings") return;
    const key = `${state.atS}/${decisionCount}/${!state.layout.is_live && getContentKey()}`;
    if (key === loadedKey && performance.now() - loadedAtMs < VOID_INTERVAL_MS) return;
    if (await refreshList("void")) [loadedKey, loadedAtMs] = [key, performance.now()];
  });
  watchState(["status"], createTask(loadPeople, PEOPLE_INTERVAL_MS));
  watchState(["status", "tool"], refreshVoids);
}

/** Replaces only the given state. The answer does not wait for the drones. */
async function sendDecision({ id, kind, state: replacedState }, findingState) {
  const path = `findings/${encodeURIComponent(id)}`;
  const body = { state: findingState, replaced_state: replacedState };
  const options = { method: "PUT", query: { at_s: null, timeout_s: 0 }, body };
  const sendsScouts = findingState === "look_again" && state.layout.is_live;
  const decided = await (sendsScouts ? sendRegionRequest : fetchJson)(path, options);
  if (!decided) return;
  decisionCount++;
  lists[kind] = lists[kind].map((finding) => (finding.id === id ? decided : finding));
  publishLists();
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
