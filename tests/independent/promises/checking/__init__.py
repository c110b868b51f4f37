"""Pure functions that judge a history. They need neither a cluster nor the client."""
