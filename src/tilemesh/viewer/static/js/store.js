// The page's state. Modules change it through `updateState` and react through `watchState`.

export const state = {
  layout: null,
  /** The last response of `api/status`, and the `atS` of its request. */
  status: null,
  progress: null,
  /** The last response of `api/timeline`. */
  timeline: null,
  /** The last response of `api/site`. */
  site: null,
  /** What has become of the coordinates that this browser has set. */
  siteOutcome: "",
  /** The last response of `api/changes`, and those that the operator has dismissed. */
  changes: [],
  dismissedChanges: [],
  /** The number of the sortie to compare with, and the last response of `api/comparison`. */
  sinceSortie: null,
  comparison: null,
  /** The last decoded plan of `floor`, or null until one has loaded. */
  plan: null,
  isConnected: true,
  /** Tiles for which the tablet holds an older version than this browser has seen. */
  rolledBackTileCount: 0,
  pendingSurfaceCount: 0,
  pendingTextureCount: 0,
  error: null,
  /** The time slider's position; null means the newest data. */
  atS: null,
  floor: 0,
  /** The level of the selected mezzanine or half level of `floor`; null means the floor itself. */
  deckLevelM: null,
  /** "access", "headroom", "trust", "uncertainty", "photo" or "scene". */
  view: "access",
  tool: "inspect",
  isIsolated: true,
  cutHeightM: 1.8,
  cutDepthM: 0,
  /** The point that the current tool works on: {floor, position}. */
  selection: null,
  /** The key of the draft in the marker editor. */
  draftKey: null,
  /** The unsaved markers, for the map. */
  drafts: [],
  /** The panels are hidden, to enlarge the map. */
  isExpanded: false,
  routeBody: { traveler: "person", width_m: 0.5, height_m: 1.5 },
  /** Null means the entrance. */
  routeStart: null,
  isMovingStart: false,
  routeTarget: null,
  route: null,
  measurement: [],
  /** The picture's {floor, position}, and its `lookAt` after the second tap. */
  camera: null,
  /** {name} of the drone that the roster has highlighted. */
  selectedDrone: null,
  /** The recovery whose possible loss the operator is reading. */
  recoveryId: null,
  markerRecovery: null,
  missingMarkers: null,
  /** The {order} that the operator is asked to confirm, and the `problem` of its last request. */
  orderDraft: null,
  /** This tab's unfinished request for scouts, and one that is no longer in force. */
  ownRegion: null,
  replacedRegion: null,
  /** The last responses of `api/findings`, and {id} of the one whose details are open. */
  findings: [],
  mayLackFindings: false,
  hasSearchedFloor: false,
  selectedFinding: null,
};

const watchers = [];

export function updateState(changes) {
  const keys = Object.keys(changes).filter((key) => state[key] !== changes[key]);
  Object.assign(state, changes);
  for (const watcher of watchers) {
    if (keys.some((key) => watcher.keys.includes(key))) watcher.callback();
  }
}

/** Calls `callback` now, and whenever one of `keys` changes. */
export function watchState(keys, callback) {
  watchers.push({ keys, callback });
  callback();
}
