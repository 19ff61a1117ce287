// Selects the plan of a mezzanine or half level within the current floor.

import { fillChoice, getElement } from "../dom.js";
import { listDeckLevels } from "../plan_data.js";
import { state, watchState } from "../store.js";
import { selectFloor } from "../sync.js";

export function startDeckChoice() {
  const container = getElement("decks");
  let shownKey = null;
  watchState(["plan", "floor", "deckLevelM"], () => {
    const { plan, floor } = state;
    // A deck that has not loaded keeps its buttons, so that the operator can go back.
    if (!plan && state.deckLevelM !== null) return;
    const levelsM = listDeckLevels(plan);
    const selectedM = levelsM.includes(plan?.level_m) ? plan.level_m : null;
    const key = JSON.stringify([floor, levelsM, selectedM]);
    if (key === shownKey) return;
    shownKey = key;
    const baseM = state.layout.floors[floor].level_m;
    const options = levelsM.map((levelM) => [
      levelM,
      `Deck ${levelM > baseM ? "+" : ""}${(levelM - baseM).toFixed(1)} m`,
    ]);
    container.hidden = !options.length;
    fillChoice(container, [[null, `Floor ${floor}`], ...options], selectedM, (levelM) =>
      selectFloor(floor, levelM),
    );
  });
}
