# Pairs of faults, from outside

A model that didn't write the code tested how running guests ride out two faults at once. Its checks are model-written.
