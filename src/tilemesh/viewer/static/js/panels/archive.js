// How much of the drones' logs the tablet has archived, and when their radios stop.

import { getElement } from "../dom.js";
import { formatClock, formatCount } from "../format.js";
import { state, watchState } from "../store.js";

/** It is rounded down, and reaches 100% only when no shard can add anything. */
function formatArchivedShare({ entry_count: count, pending_count: pendingCount, is_complete }) {
  if (is_complete) return "100%";
  return `${Math.min(99, Math.floor((100 * count) / Math.max(1, count + pendingCount)))}%`;
}

export function* listArchiveNotices({ archive, t }) {
  if (!archive) return;
  if (archive.failure) {
    yield ["error", `The tablet cannot write its archive: ${archive.failure}.`];
  }
  if (archive.missing_sorties.length) {
    const numbers = archive.missing_sorties.join(", ");
    yield ["error", `This tablet may lack a part of the logs of sortie ${numbers}.`];
  }
  if (t >= archive.closing_s && archive.missing_tiles.length) {
    const tiles = formatCount(archive.missing_tiles.length, "tile");
    yield ["error", `This tablet cannot rebuild ${tiles}. Prepare the next sortie on another.`];
  }
  if (t >= archive.radio_end_s && archive.is_only_copy) {
    const text = "No other tablet was in contact, so this disk may have the only copy.";
    yield ["battery", `${text} Stop the tablet, and copy its directory.`];
  }
  const end = formatClock(archive.radio_end_s);
  if (t >= archive.radio_end_s && archive.is_complete) {
    yield ["battery", `The drones' radios stopped at ${end}. All that they saved is archived.`];
  } else if (t >= archive.radio_end_s && !archive.pending_count && archive.missing_sorties.length) {
    yield ["battery", `The drones' radios stopped at ${end}.`];
  } else if (t >= archive.radio_end_s) {
    const missing = archive.pending_count
      ? `at least ${formatCount(archive.pending_count, "update")}`
      : "their last updates, if there were any";
    yield ["error", `The drones' radios stopped at ${end}. This tablet's archive lacks ${missing}.`];
  } else if (t >= archive.closing_s) {
    yield ["battery", `The drones' radios stop at ${end}, so the map takes no more updates.`];
  }
}

export function startArchive() {
  watchState(["status"], () => {
    const archive = state.status?.archive;
    Object.assign(getElement("archive"), {
      hidden: !archive,
      textContent: archive ? `Archived ${formatArchivedShare(archive)}` : "",
    });
  });
}
