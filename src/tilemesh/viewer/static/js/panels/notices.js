// Banners for everything that limits how far the map can be trusted.

import { createElement, getElement, updateChildren } from "../dom.js";
import { formatClock, formatCount, formatDuration, formatFloors } from "../format.js";
import { TileState, listTileFloors } from "../grid.js";
import { describeListeningStart, getUnobservedAge } from "../observation.js";
import { findOrderObstacle, formatRegionTitle } from "../region_requests.js";
import { state, watchState } from "../store.js";
import { UNCERTAINTY_BANDS } from "../views/palette.js";
import { listArchiveNotices } from "./archive.js";

function describeSilence(status) {
  return status.cut_off_since_s === status.restarted_s
    ? `since ${describeListeningStart()}`
    : `for ${formatDuration(status.t - status.cut_off_since_s)}`;
}

function* listSilentScoutNotices(status) {
  const scouts = status.drones.filter((drone) => !drone.is_recent && !drone.is_replica);
  if (scouts.length) {
    const floors = [...new Set(scouts.map(({ floor }) => floor))].sort((a, b) => a - b);
    yield [
      "silent",
      `${formatCount(scouts.length, "silent scout")}, last heard on ${formatFloors(floors)}. ` +
        "What they have not sent is not on the map.",
    ];
  }
  if (status.restarted_s !== null && status.unheard_drones.length) {
    const drones = formatCount(status.unheard_drones.length, "drone");
    yield [
      "silent",
      `${drones} not heard since ${describeListeningStart()}, with no record of where.`,
    ];
  }
}

/** Until a drone falls silent, a partition cannot be told from a floor that none has reached. */
function* listUnheardFloorNotices(status) {
  const floors = status.unheard_floors.filter((floor) => !status.cut_off_floors.includes(floor));
  if (!floors.length) return;
  const causes =
    status.restarted_s === null ? "not reached yet, or cut off" : "cut off, or no drone is there";
  yield [
    "no-contact",
    `No contact with ${formatFloors(floors)} in the ` +
      `${formatDuration(status.t - (status.restarted_s ?? 0))} since ` +
      `${describeListeningStart()}: ${causes}.`,
  ];
}

function* listContactNotices(status) {
  if (!status.is_roster_complete) {
    if (status.restarted_s === null) return;
    yield [
      "restart",
      `The tablet restarted at ${formatClock(status.restarted_s)}. ` +
        "Drones and floors that it has not heard since are unknown.",
    ];
    return;
  }
  const { stalled_floors: stalledFloors } = status;
  const silentFloors = status.cut_off_floors.filter((floor) => !stalledFloors.includes(floor));
  if (silentFloors.length) {
    yield [
      "cut-off",
      `Cut off: ${formatFloors(silentFloors)}. No radio contact ${describeSilence(status)}. ` +
        "The map there may be out of date.",
    ];
  }
  if (stalledFloors.length) {
    yield [
      "cut-off",
      `No updates: ${formatFloors(stalledFloors)}. The replicas that store it have stopped ` +
        "confirming the map, so it may be out of date.",
    ];
  }
  if (!status.can_save) {
    const count = status.drones.filter((drone) => drone.is_replica && drone.is_recent).length;
    const cause =
      count < 2
        ? `${count ? "Only one" : "No"} replica is in contact.`
        : "The replicas' disks are full or failing.";
    yield ["error", `${cause} An update needs two copies, so nothing new can be saved.`];
  }
  if (status.withheld_floors.length && !status.archive?.is_complete) {
    yield [
      "withheld",
      `Updates of ${formatFloors(status.withheld_floors)} wait, since one collapse could destroy ` +
        "every saved copy. The scouts keep theirs until a tablet or another floor has one.",
    ];
  }
  yield* listUnheardFloorNotices(status);
  yield* listSilentScoutNotices(status);
}

function* listNotices() {
  const { status, layout } = state;
  if (state.error) yield ["error", state.error];
  if (layout.is_live && status?.has_ended && state.timeline?.next_sortie) {
    yield [
      "ended",
      `This sortie has ended. Sortie ${state.timeline.next_sortie} is planned, ` +
        "and the page continues with it.",
    ];
  } else if (layout.is_live && status?.has_ended) {
    yield [
      "ended",
      "Mission ended. This is the final map. " +
        "For routes, markers and exports, open the run with tilemesh view.",
    ];
  } else if (!state.isConnected) {
    yield ["error", "No connection to the tablet. The map is frozen. Reconnecting…"];
  } else if (status && layout.is_live && !status.is_receiving) {
    yield ["error", "The tablet's radio is not responding. The map is frozen."];
  }
  if (!status) return;
  if (!layout.is_live && status.last_record_s !== null) {
    const map = status.last_record_s ? ` This is the map of ${formatClock(status.last_record_s)}.` : "";
    yield ["restart", `No record of this time: the tablet was down, or the record was lost.${map}`];
    return;
  }
  if (state.timeline?.is_site_open) {
    yield [
      "unobserved",
      `This is the tablet's record of ${formatClock(status.t)}. Add the time since then to every age.`,
    ];
  }
  yield* listArchiveNotices(status);
  if (status.storage_failure) {
    yield [
      "error",
      `The tablet cannot store updates: ${status.storage_failure}. ` +
        "The map is frozen until that is corrected.",
    ];
  } else {
    yield* listContactNotices(status); // Contacts are not stored during a storage failure.
  }
  if (status.may_lack_markers && !status.missing_marker_sorties.length) {
    yield [
      "error",
      "After a restart, an outage or damage to their file, markers and hazards may be missing.",
    ];
  }
  const conflictCount = status.markers.filter((marker) => marker.conflicts?.length).length;
  if (conflictCount) {
    const subject = formatCount(conflictCount, "marker");
    yield ["error", `Conflicting edits of ${subject}. Open Markers to resolve them.`];
  }
  if (status.overruled_regions.length) {
    yield ["error", "A concurrent change has replaced a priority area. Open Priority to see it."];
  } else if (state.replacedRegion) {
    const title = formatRegionTitle(state.replacedRegion);
    yield ["error", `Your request (${title}) is no longer in force. Open Priority to see it.`];
  }
  if (status.unknown_age_floors.length) {
    yield [
      "unobserved",
      `Parts of ${formatFloors(status.unknown_age_floors)} may be older than shown: ` +
        "no clock kept running while the tablet was off.",
    ];
  }
  const agesS = status.floor_observed_s.map((t) => getUnobservedAge([t]));
  const unobservedFloors = [...agesS.keys()].filter((floor) => agesS[floor]);
  const scouts = status.drones.filter((drone) => !drone.is_relay && drone.is_recent);
  if (scouts.length && scouts.every((drone) => drone.flight_s === 0)) {
    yield ["battery", "The scouts' batteries are spent. Later changes will not be mapped."];
  } else if (
    scouts.length &&
    scouts.every((drone) => drone.is_landed) &&
    status.tile_versions.some(Boolean)
  ) {
    const canResume = !(status.t >= status.archive?.closing_s || findOrderObstacle());
    const remedy = canResume ? " Priority sends them again." : "";
    yield ["landed", `The scouts have landed, so changes go unseen.${remedy}`];
  } else if (unobservedFloors.length && layout.is_exploring) {
    // A planned flight returns by itself, so the age on each floor's button suffices there.
    const duration = formatDuration(Math.min(...agesS.filter(Boolean)));
    yield [
      "unobserved",
      `Parts of ${formatFloors(unobservedFloors)} were observed ${duration} ago or earlier. ` +
        "A collapse since then may not be on the map.",
    ];
  }
  const uncertainties = status.tile_uncertainties_m;
  const uncertainTiles = [...uncertainties.keys()].filter(
    (tile) => uncertainties[tile] > UNCERTAINTY_BANDS[0].maximumM,
  );
  if (uncertainTiles.length) {
    const metres = uncertainties.reduce((a, b) => Math.max(a, b));
    const floors = formatFloors(listTileFloors(uncertainTiles));
    yield ["drift", `Positions may be off by ${metres} m or more on ${floors}. See Accuracy.`];
  }
  if (state.rolledBackTileCount) {
    const tiles = formatCount(state.rolledBackTileCount, "tile");
    yield ["rollback", `The tablet restarted with older data and is fetching ${tiles} again.`];
  }
  const waitingFloors = listTileFloors(
    [...status.tile_states.keys()].filter((tile) => status.tile_states[tile] === TileState.WAITING),
  ).filter((floor) => !(status.is_roster_complete && status.unheard_floors.includes(floor)));
  if (waitingFloors.length) {
    const since = status.restarted_s === null ? "" : ` since ${describeListeningStart()}`;
    yield ["waiting", `Waiting for a first report from ${formatFloors(waitingFloors)}${since}.`];
  }
}

/** Says how many notices lie below the visible ones. */
function startOverflowHint(notices) {
  const hint = getElement("more-notices");
  const updateHint = () => {
    const { bottom } = notices.getBoundingClientRect();
    const isCutOff = (notice) => notice.getBoundingClientRect().bottom > bottom + 1;
    const count = [...notices.children].filter(isCutOff).length;
    Object.assign(hint, { hidden: !count, textContent: `${count} more ▾` });
  };
  hint.onclick = () => notices.scrollBy(0, notices.clientHeight);
  notices.onscroll = updateHint;
  new ResizeObserver(updateHint).observe(notices);
  new MutationObserver(updateHint).observe(notices, { childList: true, attributes: true });
}

export function startNotices() {
  const notices = getElement("notices");
  notices.onclick = () => notices.classList.toggle("unfolded");
  startOverflowHint(notices);
  watchState(["status", "isConnected", "error", "replacedRegion", "timeline"], () => {
    const banners = [...listNotices()]
      .sort(([first], [second]) => (second === "error") - (first === "error"))
      .map(([className, text]) => createElement("p", { className }, text));
    updateChildren(notices, ...banners);
  });
}
