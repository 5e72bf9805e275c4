# Agents that are cheap from the first second

The figures follow.
