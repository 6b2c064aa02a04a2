"""The scribes: transactions of any shape, through faults, a recovery and the loss of sites."""
