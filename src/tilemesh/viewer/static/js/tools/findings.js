// The ranked list of people and voids, each with its evidence, its picture and three decisions.

import { describeError, fetchJson } from "../api.js";
import {
  createButton,
  createElement,
  createHint,
  createStack,
  isDoubleTap,
  updateChildren,
} from "../dom.js";
import { STATE_LABELS, decideFinding, listShownFindings, startFindings } from "../findings.js";
import { formatClock, formatCount } from "../format.js";
import { findColumn, listColumnTiles } from "../grid.js";
import { findOrderObstacle } from "../region_requests.js";
import { state, updateState, watchState } from "../store.js";
import { getContentKey } from "../sync.js";
import { createTask } from "../tasks.js";
import { showPoint } from "../views/stage.js";

const PICK_RADIUS_M = 2.5;
const PAGE_SIZE = 30;
const PICTURE_INTERVAL_MS = 4000;
const DECISIONS = { confirmed: "Confirm", rejected: "Reject", look_again: "Look again" };
const VARIANTS = { open: "", confirmed: "bad", rejected: "rejected", look_again: "warning" };

function selectFinding(finding) {
  const isSelected = finding.id === state.selectedFinding?.id;
  if (!isSelected) showPoint(finding);
  updateState({ selectedFinding: isSelected ? null : { id: finding.id } });
}

function getSelectedFinding() {
  return state.findings.find((finding) => finding.id === state.selectedFinding?.id);
}

function showRoute({ floor, approach }) {
  const target = { floor, position: approach, hasHeight: true };
  const routeTarget = { ...target, body: state.routeBody, start: state.routeStart };
  updateState({ routeTarget, route: null, tool: "route" });
}

/** A person is seen from above, and a void from where a rescuer would crouch. */
function aimCamera({ kind, position: [x, y, z], approach }) {
  const isBeside = kind === "void" && Math.hypot(approach[0] - x, approach[1] - y) > 0.3;
  if (!isBeside) return { position: [x, y - 0.3, z + 1.6], look_at: [x, y, z] };
  return { position: [approach[0], approach[1], approach[2] + 0.9], look_at: [x, y, z + 0.3] };
}

/** Returns an element that shows the map at the selected finding. */
function createPicturePanel() {
  const panel = createStack();
  let loadedKey = null;
  const refresh = createTask(async () => {
    const finding = getSelectedFinding();
    if (!finding || state.tool !== "findings") return;
    const key = `${finding.id}/${getContentKey()}`;
    if (key === loadedKey) return;
    let child;
    try {
      const query = { ...aimCamera(finding), fov_deg: 90, width: 480, height: 360 };
      const src = `data:image/jpeg;base64,${(await fetchJson("picture", { query })).jpeg}`;
      child = createElement("img", { src, alt: `The map at ${finding.label}` });
    } catch (error) {
      child = createHint(`No picture: ${describeError(error)}.`);
    }
    if (finding.id !== state.selectedFinding?.id) return;
    loadedKey = child.src ? key : null;
    panel.replaceChildren(child);
  });
  watchState(["selectedFinding"], () => {
    loadedKey = null;
    panel.replaceChildren(createHint("Loading the picture…"));
    refresh();
  });
  watchState(["status"], createTask(refresh, PICTURE_INTERVAL_MS));
  return panel;
}

/** "Nobody has gone" must not read as "nobody was seen". */
function describeLook({ kind, evidence, floor, position, look_s: lookS }) {
  const since = `since ${formatClock(lookS)}`;
  if (kind === "person" && evidence?.last_seen_s > lookS) return `Seen again ${since}.`;
  const { priority_region: region, tile_observed_s: observedS, has_ended: hasEnded } = state.status;
  const tiles = listColumnTiles(findColumn(position), floor);
  const prefix = kind === "person" ? `No drone has reported it ${since}` : `Asked for ${since}`;
  if (tiles.some((tile) => observedS[tile] > lookS)) return `${prefix}, though scouts were near.`;
  if (hasEnded || !tiles.some((tile) => region?.tiles.includes(tile))) {
    return `${prefix}: no scout has gone there, and the request is no longer in force.`;
  }
  const obstacle = findOrderObstacle();
  return `${prefix}: no scout ${obstacle ? `can go, as ${obstacle}` : "has been there yet"}.`;
}

function* listNotes(finding, isSelected) {
  const { kind, evidence } = finding;
  if (finding.has_conflict) yield "Another tablet has decided differently. Decide again.";
  if (!finding.is_saved) yield "The drones have not saved this decision yet.";
  if (finding.look_s !== null) yield describeLook(finding);
  if (!isSelected) return;
  if (finding.decided_s !== null) {
    yield `Set by ${finding.author} at ${formatClock(finding.decided_s)}.`;
  }
  if (kind === "person" && evidence) {
    const times = [evidence.first_seen_s, evidence.last_seen_s].map(formatClock);
    yield `Seen first at ${times[0]}, last at ${times[1]}.`;
    if (evidence.pose_error_m > 0.3) yield `Its position may be ${evidence.pose_error_m} m off.`;
  }
  yield "The picture is the map, whose colours may arrive later.";
}

/** A row keeps its buttons while its text changes, so that no tap in progress is lost. */
function createRow(id, picturePanel) {
  const getFinding = () => state.findings.find((finding) => finding.id === id);
  const [title, summary] = [createElement("strong"), createElement("span")];
  const toggleDetails = () => {
    selectFinding(getFinding());
    element.scrollIntoView({ block: "start" }); // The details of a row above it may have closed.
  };
  const heading = createButton(title, toggleDetails, "row");
  heading.append(summary);
  const buttons = Object.entries(DECISIONS).map(([value, label]) =>
    createButton(label, (event) => {
      const isUndone = getFinding().state === value && value !== "look_again";
      if (event.detail && isDoubleTap()) return;
      decideFinding(getFinding(), isUndone ? "open" : value);
    }),
  );
  const [notes, details] = [createStack(), createStack()];
  const routeButton = createButton("Route", () => showRoute(getFinding()));
  const choice = createElement("div", { className: "choice" }, ...buttons);
  const controls = createElement("div", { className: "stack controls" }, heading, choice);
  const element = createElement("li", {}, controls, notes, details);
  const updateRow = (finding) => {
    const isSelected = id === state.selectedFinding?.id;
    element.className = `card stack ${VARIANTS[finding.state]}`;
    element.classList.toggle("selected", isSelected);
    const stateLabel = STATE_LABELS[finding.state];
    updateChildren(title, `${finding.label}, floor ${finding.floor}: ${stateLabel}`);
    updateChildren(summary, finding.summary);
    heading.ariaExpanded = isSelected;
    Object.keys(DECISIONS).forEach((value, index) => {
      buttons[index].ariaPressed = value === finding.state;
    });
    updateChildren(notes, ...[...listNotes(finding, isSelected)].map(createHint));
    if (isSelected !== details.contains(picturePanel) || !isSelected) {
      details.replaceChildren(...(isSelected ? [routeButton, picturePanel] : []));
    }
  };
  return { element, updateRow };
}

/** Keeps the rows where they are, since a list that moves under a finger gets the wrong decision. */
function extendOrder(order) {
  const findings = new Map(state.findings.map((finding) => [finding.id, finding]));
  const ids = [...new Set([...order.filter((id) => findings.has(id)), ...findings.keys()])];
  const isNewPerson = (id) => findings.get(id).kind === "person" && !order.includes(id);
  const firstVoid = ids.findIndex((id) => findings.get(id).kind === "void");
  const [head, tail] = firstVoid < 0 ? [ids, []] : [ids.slice(0, firstVoid), ids.slice(firstVoid)];
  return [...head, ...tail.filter(isNewPerson), ...tail.filter((id) => !isNewPerson(id))];
}

function isPossiblePerson(finding) {
  return finding.kind === "person" && finding.state !== "rejected";
}

function describeList() {
  const personCount = state.findings.filter(isPossiblePerson).length;
  const spaces = formatCount(state.findings.filter(({ kind }) => kind === "void").length, "space");
  const people = `${personCount} possible ${personCount === 1 ? "person" : "people"}`;
  const warning = state.mayLackFindings ? " The tablet may lack some, or their states." : "";
  if (!state.hasSearchedFloor && !state.findings.some(({ kind }) => kind === "person")) {
    const cause = "Drones without a thermal camera cannot detect anybody.";
    return `No floor has been searched for people. ${cause} ${spaces}.${warning}`;
  }
  return `${people}, ${spaces}. A buried person is not seen.${warning}`;
}

export function createFindingsTool() {
  startFindings();
  const label = createElement("span", { id: "findings-summary" }, "Findings");
  const [hint, list, picturePanel] = [createHint(""), createElement("ol"), createPicturePanel()];
  const rows = new Map();
  let [order, shownCount] = [[], PAGE_SIZE];
  const rankButton = createButton("Rank again", () => renderList([]));
  const moreButton = createButton("Show more", () => renderList(order, shownCount + PAGE_SIZE));

  function renderList(previousOrder, count = shownCount) {
    const findings = new Map(state.findings.map((finding) => [finding.id, finding]));
    order = extendOrder(previousOrder);
    const lastPerson = order.findLastIndex((id) => isPossiblePerson(findings.get(id)));
    shownCount = Math.max(count, lastPerson + 1, order.indexOf(state.selectedFinding?.id) + 1);
    const elements = order.slice(0, shownCount).map((id) => {
      if (!rows.has(id)) rows.set(id, createRow(id, picturePanel));
      rows.get(id).updateRow(findings.get(id));
      return rows.get(id).element;
    });
    for (const child of [...list.children]) if (!elements.includes(child)) child.remove();
    elements.forEach((element, index) => {
      if (list.children[index] !== element) list.insertBefore(element, list.children[index] ?? null);
    });
    hint.textContent = describeList();
    rankButton.disabled = String(order) === String([...findings.keys()]);
    moreButton.hidden = order.length <= shownCount;
  }

  watchState(["findings"], () => {
    const count = state.findings.filter((f) => f.kind === "person" && f.state === "open").length;
    label.textContent = count ? `Findings: ${count} new` : "Findings";
    label.classList.toggle("new", count > 0);
  });
  watchState(["tool"], () => state.tool === "findings" && renderList([], PAGE_SIZE));
  watchState(["findings", "selectedFinding", "mayLackFindings", "hasSearchedFloor", "status"], () => {
    if (state.tool === "findings") renderList(order);
  });
  const handlePick = ({ floor, position: [x, y] }) => {
    const measureDistance = ({ position }) => Math.hypot(position[0] - x, position[1] - y);
    const [nearest] = listShownFindings()
      .filter((finding) => finding.floor === floor && measureDistance(finding) <= PICK_RADIUS_M)
      .sort((a, b) => measureDistance(a) - measureDistance(b));
    updateState({ selectedFinding: nearest ? { id: nearest.id } : null, isExpanded: false });
    rows.get(nearest?.id)?.element.scrollIntoView({ block: "start" });
  };
  const header = createElement("div", { className: "heading" }, hint, rankButton);
  const panel = createElement("div", { id: "findings" }, header, list, moreButton);
  return { label, panel, handlePick };
}
