package store

// A planner of the last release writes standInKey with each plan, so the door must let it. Nothing reads it.
const standInKey = root + "stand-in"
