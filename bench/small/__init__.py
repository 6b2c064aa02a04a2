"""Many small machines on one large one, and the loads and failures that must not make them collapse."""
