"""Review of whole contracts: clauses, certified categories, reports and evidence bundles."""
