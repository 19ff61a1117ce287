// Lists all changes, or those since an earlier sortie and where no scout has looked since.

import { describeError, fetchJson } from "../api.js";
import { createCard, createElement, createHint, createStack, updateChildren } from "../dom.js";
import { formatArea, formatChangeTime, formatClock, formatCount } from "../format.js";
import { showChange } from "../panels/changes.js";
import { state, updateState, watchState } from "../store.js";
import { getContentKey } from "../sync.js";
import { createTask } from "../tasks.js";

const REFRESH_INTERVAL_MS = 2000;
/** A tablet that is on at the first launch has a view by this mission time. */
const MAX_FIRST_VIEW_S = 30;
const KIND_LABELS = { gone: "Surface gone", debris: "New debris", moved: "Risen or sunk" };

function listEarlierSorties() {
  return state.status?.sorties.slice(0, -1) ?? [];
}

/** Returns the chosen sortie's number, or null if it is no earlier one at the shown time. */
export function getSinceSortie() {
  return listEarlierSorties().find(({ number }) => number === state.sinceSortie)?.number ?? null;
}

/** Returns a card unless the tablet has recorded the site from its first sortie on. */
function createHistoryCard() {
  const { sorties, history_start_s: startS, restarted_s: restartedS } = state.status ?? {};
  const others = state.timeline?.longer_histories ?? [];
  const isWiped = restartedS > MAX_FIRST_VIEW_S && (startS ?? Infinity) > MAX_FIRST_VIEW_S;
  if (!state.status || !(sorties[0]?.number > 0 || isWiped || others.length)) return null;
  const start = startS === null ? "has no map yet" : `has no map from before ${formatClock(startS)}`;
  const remedy = others.length
    ? `Tablet ${others.join(" or ")} has a longer record.`
    : "A tablet that was on from the first sortie has them.";
  const hint = createHint(`This tablet ${start}, so earlier changes may be missing. ${remedy}`);
  return createCard("warning", "Incomplete history", hint);
}

function createChangeRow(change) {
  const { floor, kind, minimum, maximum, area_m2: areaM2 } = change;
  const [x, y] = minimum.map((low, axis) => Math.round((low + maximum[axis]) / 2));
  return createElement(
    "button",
    { className: "row", onclick: () => showChange(change) },
    `${KIND_LABELS[kind]}: ${formatArea(areaM2)}`,
    createElement("span", {}, `floor ${floor}, x ${x}, y ${y} · found ${formatChangeTime(change)}`),
    change.may_be_older && createElement("span", {}, "That sortie did not see it. It may be older."),
  );
}

function createCoverageCard({ floors }) {
  const hints = floors.flatMap((coverage) => {
    const { floor, uncompared_tiles: tiles, uncompared_floor_m2: areaM2 } = coverage;
    const parts = [
      tiles.length && `${tiles.length} of ${formatCount(coverage.tile_count, "tile")}`,
      areaM2 && `${formatArea(areaM2)} of floor in compared tiles`,
    ].filter(Boolean);
    return parts.length ? [createHint(`Floor ${floor}: ${parts.join(", and ")}.`)] : [];
  });
  const reason = createHint("Not seen both then and since. The plan crosses out these tiles.");
  return hints.length && createCard("warning", "Not compared", reason, ...hints);
}

/** Fills the choice of sortie. It is left alone while its options stay the same. */
function renderChoice(select) {
  const options = [
    ["", "All changes"],
    ...listEarlierSorties()
      .map(({ number, start_s: t }) => [number, `Since sortie ${number} (${formatClock(t)})`])
      .reverse(),
  ];
  updateChildren(select, ...options.map(([value, text]) => createElement("option", { value }, text)));
  select.value = getSinceSortie() ?? "";
  select.hidden = options.length === 1;
}

export function createChangesTool() {
  const select = createElement("select", { ariaLabel: "Compare with" });
  select.onchange = () =>
    updateState({ sinceSortie: select.value ? Number(select.value) : null, comparison: null });
  const list = createStack();
  let [loadedKey, problem] = [null, null];

  const renderList = () => {
    renderChoice(select);
    const { comparison } = state;
    if (getSinceSortie() !== null && !comparison) {
      return updateChildren(list, createHint(problem ?? "Comparing…"));
    }
    const [changes, historyCard] = [comparison?.changes ?? state.changes, createHistoryCard()];
    updateChildren(
      list,
      problem && createHint(problem),
      historyCard,
      !changes.length &&
        !historyCard &&
        createHint("No change has been found. One shows only where scouts look."),
      ...changes.map(createChangeRow),
      comparison && createCoverageCard(comparison),
    );
  };

  const refreshComparison = createTask(async () => {
    const number = getSinceSortie();
    if (number === null) return updateState({ comparison: null });
    const { atS, changed_cell_count: cellCount, tile_observed_s: timesS } = state.status;
    const key = [number, getContentKey(), cellCount, timesS].join("/");
    if (state.tool !== "changes" || (state.comparison && key === loadedKey)) return;
    try {
      const comparison = await fetchJson("comparison", { query: { since_sortie: number } });
      [loadedKey, problem] = [key, null];
      if (number === getSinceSortie() && atS === state.atS) updateState({ comparison });
    } catch (error) {
      problem = `The comparison is not current: ${describeError(error)}.`;
    }
    renderList();
  });
  watchState(["status", "changes", "comparison", "sinceSortie", "timeline"], renderList);
  watchState(["sinceSortie", "tool"], refreshComparison);
  watchState(["status"], createTask(refreshComparison, state.layout.is_live ? REFRESH_INTERVAL_MS : 0));
  return { label: "Changes", panel: createStack(select, list) };
}
