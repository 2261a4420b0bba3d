"""A check of Larkspur that knows only its manual: its own client, its own faults and its own judge."""
