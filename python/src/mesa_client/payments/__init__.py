"""Pays each payment id at most once, from any number of workers that share a wallet and nothing else.

The ledger enforces that, so every call may be repeated or cancelled at any point.
"""
