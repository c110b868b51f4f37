"""A black-box check of the documented promises. It shares no code with the system."""
