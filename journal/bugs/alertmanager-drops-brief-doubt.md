# Alertmanager passed on a brief doubt or wait only as resolved

An independent test of the connectors ran a real Alertmanager with the defaults of both programs. After any other alert, a doubt or a wait of three minutes ended before the
group's next turn, and the pager got only its resolution. Only violations were kept firing for long enough.

Every kind of episode now is. `TestBriefDoubtsAndWaitsOutlastAlertmanagersGroupInterval` shows it. The cost is that they too stay in Alertmanager for at least six minutes.
