# A trade as one turn

The figures follow.
