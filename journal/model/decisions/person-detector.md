# The person detector

## The problem

A thermal image of 32 x 24 pixels with a level camera sees the floor from 2 to 6 m. A lying figure of 0.75 m² fills 11 pixels at 3 m and 4.5 at 4 m, and a third of that under debris. A limb
never fills a whole pixel, so it reads as a mix with the floor. Half of the decoys have a body's temperature, and a false candidate counts for ever, so one wrong pass of about six decides.
