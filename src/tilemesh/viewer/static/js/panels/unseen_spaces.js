// The unseen spaces of the selected floor, largest first.

import { createButton, createCard, createHint } from "../dom.js";
import { mayLackTiles } from "../observation.js";
import { state, updateState } from "../store.js";
import { showPoint } from "../views/stage.js";

function createSpaceButton({ position, volume_m3: volumeM3, has_opening: hasOpening }) {
  const volume = volumeM3.toLocaleString("en", { maximumFractionDigits: volumeM3 < 10 ? 1 : 0 });
  const [x, y] = position.map(Math.round);
  const label = `${volume} m³ at x ${x}, y ${y}: ${hasOpening ? "open" : "no opening found"}`;
  return createButton(label, () => {
    const selection = { floor: state.floor, position };
    showPoint(selection);
    updateState({ selection });
  });
}

export function createUnseenSpaceCard() {
  const spaces = state.progress?.[state.floor].unseen_spaces ?? [];
  if (!spaces.length || mayLackTiles(state.floor)) return null;
  const hint = createHint("Each may be a void, a room, solid material or the outdoors.");
  return createCard("", "Unseen spaces", hint, ...spaces.map(createSpaceButton));
}
