// While the tablet does not answer, the last status ages: its time runs on and every tile is stale.

import { TileState } from "./grid.js";
import { state, updateState, watchState } from "./store.js";

const TICK_MS = 500;
const AGED_STATES = {
  [TileState.RECEIVED]: TileState.STALE,
  [TileState.UNMAPPED]: TileState.UNAVAILABLE,
};

function ageStatus(status, elapsedMs) {
  const t = status.t + (status.speed * elapsedMs) / 1000;
  return {
    ...status,
    t,
    tile_states: status.tile_states.map((value) => AGED_STATES[value] ?? value),
    drones: status.drones.map((drone) => ({
      ...drone,
      is_recent: t - drone.t <= state.layout.silence_timeout_s,
    })),
  };
}

export function startOutageClock() {
  if (!state.layout.is_live) return;
  let received = null;
  watchState(["status"], () => {
    // Unlike `performance.now`, `Date.now` advances while the device sleeps.
    if (state.isConnected) received = { status: state.status, atMs: Date.now() };
  });
  setInterval(() => {
    if (state.isConnected || !state.status || state.status.has_ended) return;
    updateState({ status: ageStatus(received.status, Math.max(0, Date.now() - received.atMs)) });
  }, TICK_MS);
}
