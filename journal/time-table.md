# Where the time goes

## The question for many machines

On one machine all roles share 32 cores, so it cannot show which role saturates first, nor the tail that
unequal machines add. How far is the main job from its limit on 256 cores, what do the batches wait for, and
does the removal of repeated work move that?
