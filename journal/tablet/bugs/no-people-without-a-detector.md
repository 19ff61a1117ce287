# Drones without a thermal camera reported "0 possible people"

**Found by** an independent test of the page, with the default sensor.

**Cause:** the list counted candidates, whether or not anything could detect one.

**Fix:** the tablet cannot know a driver's sensors, so it goes by evidence. While no view has searched floor and nobody is listed, the list says that no floor has been searched.

**Test:** `test_list_says_that_drones_without_a_detector_have_searched_nothing`.
