// Loads the mission's layout and starts every part of the page.

import { fetchJson } from "./api.js";
import { ignoreRepeatedTaps } from "./dom.js";
import { findFloor } from "./grid.js";
import { startOutageClock } from "./outage.js";
import { startArchive } from "./panels/archive.js";
import { startChanges } from "./panels/changes.js";
import { startDeckChoice } from "./panels/deck_choice.js";
import { startFlightOrder } from "./panels/flight_order.js";
import { startFloorList } from "./panels/floor_list.js";
import { startHeader } from "./panels/header.js";
import { startLegend } from "./panels/legend.js";
import { startNotices } from "./panels/notices.js";
import { startSliders } from "./panels/sliders.js";
import { startMarkerStall } from "./panels/marker_stall.js";
import { startStalls } from "./panels/stalls.js";
import { restoreSession } from "./session.js";
import { startSite } from "./site.js";
import { updateState } from "./store.js";
import { refreshStatus, startSync } from "./sync.js";
import { createTask } from "./tasks.js";
import { startToolbox } from "./tools/toolbox.js";
import { startStage } from "./views/stage.js";

const layout = await new Promise((resolve) => {
  createTask(async () => resolve(await fetchJson("layout")))();
});
updateState({ layout });
updateState({ floor: findFloor(layout.entrance[2]) });
restoreSession();
await refreshStatus();
ignoreRepeatedTaps();
startSync();
startSite();
startOutageClock();
startHeader();
startArchive();
startFloorList();
startDeckChoice();
startNotices();
startStalls();
startMarkerStall();
startFlightOrder();
startChanges();
startLegend();
startSliders();
startStage(startToolbox());
