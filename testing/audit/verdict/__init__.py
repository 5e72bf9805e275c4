"""Holds a record to the promises. Nothing here uses any code of Leeway."""
