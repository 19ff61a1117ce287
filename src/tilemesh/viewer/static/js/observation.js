// How long no scout has been near a part of the map.

import { state } from "./store.js";

/** Returns the age of the oldest of `timesS` if it exceeds the timeout, and otherwise 0. */
export function getUnobservedAge(timesS) {
  const ageS = state.status.t - Math.min(...timesS.filter((t) => t !== null));
  return ageS > state.layout.observation_timeout_s ? ageS : 0;
}
